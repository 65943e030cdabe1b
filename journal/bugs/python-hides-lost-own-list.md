# The Python client hides a lost own list

The tester of clients, a model, restored a bank from before a run. `outliers()` and `cases()` gave 5 of its 40 records, with no sign.

[The API's fix](api-restored-own-list-stays-hidden.md) had added `lacks`, and the client dropped it. Both now warn, as they do of an absent bank.

Test: `test_a_lost_own_list_draws_a_warning`. It costs nothing.
