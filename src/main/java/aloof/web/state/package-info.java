/** What the API keeps in the bank's log: tokens, sessions, verdicts and the access log. */
package aloof.web.state;
