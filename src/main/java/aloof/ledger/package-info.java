/**
 * The consortium's replicated state and its rules. The coordinators hold it, and each gateway keeps
 * a copy of its history.
 */
package aloof.ledger;
