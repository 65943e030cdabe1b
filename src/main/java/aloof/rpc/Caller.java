package aloof.rpc;

/** Who a verified certificate names. The bank is empty for coordinators and operators. */
public record Caller(Role role, String bank, String name) {}
