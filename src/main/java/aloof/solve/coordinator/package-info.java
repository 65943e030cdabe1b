/**
 * On the leading coordinator: chooses candidates among the banks' offers, scores them and keeps the
 * cut-off.
 */
package aloof.solve.coordinator;
