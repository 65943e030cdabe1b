# An Arabic locale makes no cluster

The tester of public reports, a model, ran `aloof local up` under `ar_SA`. It refused the name `bank-٠١`, which it had made itself.

Numbers were formatted in the shell's locale. Both `main` methods now set the root locale, which also covers the numbers in advice that is typed back.

Test: `SetupCommandTest.namesHaveTheSameDigitsInEveryLanguage`. It costs nothing.
