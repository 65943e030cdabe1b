/**
 * The answer and its limits: records, ids, the schema, and the arithmetic that defines a score.
 * Every machine uses it.
 */
package aloof.model;
