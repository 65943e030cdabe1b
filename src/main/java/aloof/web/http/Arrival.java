package aloof.web.http;

import aloof.proto.RequestArrival;

/**
 * What this gateway knew when it began to read a request, before any wait for the log. A change
 * that was begun afterwards is not in it, also if the gateway was cut off. The log refuses to let
 * the request overrule such a change, since its caller may have given up and made it herself.
 *
 * @param order rises with each request at this gateway
 * @param policy the number of changes to the policy
 * @param verdicts see {@link aloof.web.state.Verdicts#arrival}
 */
public record Arrival(long order, RequestArrival records, int policy, long verdicts) {}
