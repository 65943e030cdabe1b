# Card numbers beside letters passed as ids

**Found by** the fixer of card numbers, a model, by reading.

**Showed as** ids such as `PAN-4111111111111111` that loaded, and that errors printed whole.

**Cause** Only a whole id was tested.

**Fix** The first run of digits with a card's shape is tested too, and masked. A batch's number in every id would pass the check digit in one load of ten, so the distinct numbers must be too many for chance as well.

**Test** `CardNumbersTest.norDoLettersOrOtherNumbersBesideThem`, which failed before the fix.

**Cost** Ids around other numbers with that check digit, such as a phone's IMEI, need `--accept-card-ids`. Digits that run into the card's hide it still.
