/**
 * On a node: clusters records into cells and encodes them at a byte a feature, with the rounding
 * margins that make the codes safe to filter by.
 */
package aloof.index.build;
