int start(void);
int solve(void);

int main(void) { return start() || solve(); }
