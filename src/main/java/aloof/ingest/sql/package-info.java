/** On a loader: reads the results of SQL queries, whole or since a watermark. */
package aloof.ingest.sql;
