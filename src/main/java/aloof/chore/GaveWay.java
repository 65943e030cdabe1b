package aloof.chore;

/** Background work has been given up, to be started again later. */
public final class GaveWay extends RuntimeException {}
