/** On a bank's active gateway: chooses the records that leave, and certifies the list. */
package aloof.solve.gateway;
