/** On a loader: reads CSV files. */
package aloof.ingest.csv;
