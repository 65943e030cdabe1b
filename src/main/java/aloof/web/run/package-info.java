/** Runs, their results, single scores and the bank's status. */
package aloof.web.run;
