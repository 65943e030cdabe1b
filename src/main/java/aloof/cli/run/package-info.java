/** The commands for runs, snapshots, the schedule and the consortium's members. */
package aloof.cli.run;
