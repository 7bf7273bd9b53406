# Four inputs that were misread

**Found by** two testers of the operator's tools, as leads.

| input | what happened | now |
|---|---|---|
| A token saved with a byte-order mark | It was refused as the wrong token. | The mark is dropped. |
| A URL with port 86537 | The port wrapped, and the command reached 21001. | It is refused. |
| A space after a comma in a list of URLs | It was refused, though a list of addresses takes it. | Both lists are split by one function. |
| `--from 20270107` | It was a second in 1970. | Eight digits are a date. |

**Tests.** `test_typed_input.py`, and the test of saved tokens in `tests/wire/credentials_test.cpp`.

**Cost.** None.
