/** On a loader: checks the rows of files, queries and generators, and loads them into a bank. */
package aloof.ingest;
