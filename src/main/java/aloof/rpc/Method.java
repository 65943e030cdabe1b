package aloof.rpc;

import com.google.protobuf.Message;
import java.util.Set;

/**
 * A remote call: its name, the default instances of its messages, and the roles that may make it. A
 * bank's node also refuses every caller from outside its own bank.
 */
public record Method<Q extends Message, R extends Message>(
    String name, Q request, R reply, Set<Role> callers) {}
