/** The inner loops, on the Vector API and as plain twins. No other package uses that API. */
package aloof.kernel;
