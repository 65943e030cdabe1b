/**
 * On a bank's active gateway: chooses the records that leave, and certifies the list. {@link
 * BankRun} answers each of the coordinator's steps. For a survey, {@link LadderNominator} drives
 * shards and regions through the {@link NodeTree} until it has the bank's best offers. One that the
 * coordinator then asks for is written to the {@link DisclosureLog}, and goes to {@code
 * aloof.solve.coordinator} under one of the {@link RunTokens}. {@link Shards} decides which node
 * answers for which partitions. A "group" there is one first-choice node's partitions, and has
 * nothing to do with tight groups.
 */
package aloof.solve.gateway;
