/** On a bank's catalog members: the HTTP API and the analysts' pages. */
package aloof.web;
