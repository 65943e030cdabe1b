package aloof.rpc;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** What a test has opened. It is closed afterwards, in the order of opening. */
public final class Opened implements AfterEachCallback {
  private final List<AutoCloseable> all = new ArrayList<>();

  public <T extends AutoCloseable> T keep(T resource) {
    all.add(resource);
    return resource;
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    for (AutoCloseable each : all) {
      each.close();
    }
  }
}
