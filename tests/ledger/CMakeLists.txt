holdup_test(ledger holdup_ledger)
