/** What the solver's parts on all machines share: candidates, the cut-off and their encodings. */
package aloof.solve.protocol;
