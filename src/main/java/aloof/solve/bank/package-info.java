/**
 * On a bank's active gateway: chooses the records that leave, and certifies the list. A {@link
 * BankPart} takes the hub's steps for one run. The ladder's is {@link BankWaves}: the {@link
 * HomeLadder} readies records, the {@link Chooser} picks a wave's, the {@link Gate} logs them, and
 * the {@link Cascade} takes them abroad. {@link Shards} decides which node answers for which
 * partitions.
 */
package aloof.solve.bank;
