/**
 * On a loader: reads Parquet files. Thrift marks every field of the metadata as nullable, even
 * those that it requires, so the code that reads them does without NullAway: {@link
 * aloof.ingest.parquet.ParquetTable} reports a missing one as damage.
 */
package aloof.ingest.parquet;
