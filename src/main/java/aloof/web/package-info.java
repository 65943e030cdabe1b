/** On a bank's catalog members: the server of the HTTP API and the analysts' pages. */
package aloof.web;
