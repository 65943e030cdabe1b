# `aloof token revoke` stuck at a gateway without a quorum

**Found by** the clients tester, a model.

**Showed as** Every try ended with exit 1 while the first gateway was cut off, and the token went on working.

**Cause** `ApiClient` went on to the next gateway only if it could not connect.

**Fix** It also goes on after a 503 or no answer. A POST is not safe to repeat, so it goes to the first gateway that answers a GET of its path.

**Test** `StaffApiTest.commandsPassOverAGatewayWithoutAQuorumAndIssueNothingTwice`, which failed before the fix.

**Cost** One more request for `token create`.
