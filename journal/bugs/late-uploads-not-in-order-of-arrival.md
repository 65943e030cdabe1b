# The manual promised an order of uploads that a slow one doesn't have

**Found by** the tester of late requests, a model.

**Showed as** a 503 for a large upload that a later, small one with one of its ids had passed at the same gateway. Nothing was lost silently.

**Cause** An upload joins the queue once its file is whole. A new sentence of the manual said that it does so on arrival.

**Fix** The sentence, which no release had. A place in the queue on arrival would let one slow sender hold up all others.

**Test** None of its own. `RivalsTest` has the 503, and `UploadQueueTest` the order.

**Cost** None.
