# The list cut off a card's last digits

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Cards that differ only there looked alike.

**Cause** Every long attribute lost its end.

**Fix** One that ends in four digits loses its start, and a wide table gives it more room.

**Test** `CasesPageTest.aCardsLastDigitsShowAtEveryWidth`.
