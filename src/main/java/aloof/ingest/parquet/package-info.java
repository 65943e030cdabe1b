/** On a loader: reads Parquet files. */
package aloof.ingest.parquet;
