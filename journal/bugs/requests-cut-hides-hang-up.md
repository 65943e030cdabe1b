# A network cut hides that an upload's caller has hung up

**Found by** the requests tester, a model.

**Showed as** an acknowledged correction that was overwritten, and missing from the next list, with no word to anybody. On a bank of three nodes:

1. `POST /v1/loads?key=draft`, in which record 1 is 0, at gateway A. 0.4 s later, drop all of A's packets.
2. The client times out after 3 s and closes.
3. `POST /v1/loads?key=corrected`, in which record 1 is 500, at gateway B: 200, position 2.
4. End the cut 15 s after the close. Within 2 s `draft` commits at position 3, and record 1 is 0.

If A's HTTPS port stays open during the cut, the correction stands. It also shows if only the client's route to A is cut, while the upload waits behind three dry runs.

**Cause** `Call.whileWanted` takes "no end of the connection has been read" for "the caller is still there". The cut drops the client's FIN, which TCP resends about 13, 26 and 52 s after the close. The loader is back sooner, and both of `Load`'s checks pass. If the client's machine dies, no FIN ever comes. By reading, the same holds for `POST /v1/deletions`, `POST /v1/undo` (`Undo`), a change of policy without `replaces`, and a proxy that keeps its upstream connection open.

**Fix** None: open. It was found too late for an attempt. Silence can't show that a caller is there, so no better watch would do. The tester's ideas:

- The request names the position that its sender saw. Callers of 0.3.0 name none.
- An upload that another load has overtaken since its arrival ends with 503, which already means "repeat it". A steady feed could then starve a long upload.

**Test** `LateCommandTest.aLoadWhoseCallerHasGoneUnheardDoesNotCommitOverALaterOne`, marked `@KnownBug`.
