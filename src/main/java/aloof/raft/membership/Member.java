package aloof.raft.membership;

/** A member of a group: the name in its certificate, and where its process is called. */
public record Member(String name, String address) {}
