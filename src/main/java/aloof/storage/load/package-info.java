/**
 * On a loader: sorts a load's rows into pieces, makes them durable and commits them to the catalog.
 */
package aloof.storage.load;
