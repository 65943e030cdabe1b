/**
 * On a loader: what all sources share. A table yields blocks of cells, which become ids, values and
 * times.
 */
package aloof.ingest.table;
