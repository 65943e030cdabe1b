package aloof.server.process;

import aloof.model.Refusal;
import aloof.proto.CertificateReport.Certificate;
import aloof.proto.ProcessConfig;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.HttpProxy;
import aloof.rpc.Pem;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A process's config and the files that it names. Each method reads them afresh. */
public record ProcessFiles(Path file, ProcessConfig config) {
  static ProcessFiles read(Path file) {
    return new ProcessFiles(
        file.toAbsolutePath(), Configs.read(file, ProcessConfig.getDefaultInstance()));
  }

  void require(boolean present, String what) {
    if (!present) {
      throw new Refusal(file + " needs " + what + ".");
    }
  }

  public Path path(String configured) {
    return file.resolveSibling(configured).normalize();
  }

  Path data(@Nullable Path override) {
    require(override != null || !config.getData().isEmpty(), "a data folder");
    return override == null ? path(config.getData()) : override.toAbsolutePath();
  }

  /** A file inside the config's data folder moves with that to the one in use. */
  public Optional<Path> trafficRecord(Path data) {
    Path configured = path(config.getData());
    return Optional.of(config.getRecordTraffic())
        .filter(name -> !name.isEmpty())
        .map(this::path)
        .map(
            record ->
                !config.getData().isEmpty() && record.startsWith(configured)
                    ? data.resolve(configured.relativize(record))
                    : record);
  }

  public String metricsHost() {
    return config.getMetricsHost().isEmpty() ? "127.0.0.1" : config.getMetricsHost();
  }

  /** With the revocations that the data folder holds. */
  Credentials credentials(Path data) {
    return Credentials.loadWhateverTheDate(
        path(config.getCertificate()),
        path(config.getKey()),
        path(config.getAuthorities()),
        TrustKeeper.read(TrustKeeper.fileIn(data)).orElse(List.of()));
  }

  public Optional<Path> memberAuthorities() {
    return Optional.of(config.getMemberAuthorities())
        .filter(name -> !name.isEmpty())
        .map(this::path);
  }

  /** A standby would otherwise first miss the file in a run, once it has taken over. */
  void requireMemberAuthorities() {
    try {
      memberAuthorities().ifPresent(Pem::readCertificates);
    } catch (Refusal e) {
      throw new Refusal(e.getMessage() + " The config names it as member_authorities.");
    }
  }

  WatchedFiles watchCredentials() {
    return new WatchedFiles(
        path(config.getCertificate()), path(config.getKey()), path(config.getAuthorities()));
  }

  /** Empty if it serves no HTTPS, or can't read the file, which the web server reports. */
  public Optional<Certificate> https(String name) {
    try {
      return Optional.of(config)
          .filter(ProcessConfig::hasHttps)
          .map(
              _ ->
                  Expiries.of(
                      Certificate.Use.HTTPS,
                      name,
                      Pem.readCertificates(path(config.getHttps().getCertificate())).getFirst()));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  TlsNetwork network(Credentials credentials, Traffic traffic) {
    return new TlsNetwork(
        credentials,
        Configs.copy(config),
        config.getLedgerCopy().isEmpty() ? null : CopyId.parse(config.getLedgerCopy()),
        Configs.routes(config.getRoutesList()),
        proxy(),
        traffic);
  }

  private @Nullable HttpProxy proxy() {
    if (config.getProxy().isEmpty()) {
      return null;
    }
    HostAndPort address = Configs.address(config.getProxy());
    if (config.getProxyLogin().isEmpty()) {
      return new HttpProxy(address, Optional::empty);
    }
    Path file = path(config.getProxyLogin());
    require(login(file).isPresent(), "a readable proxy_login file with the line user:password");
    return new HttpProxy(address, () -> login(file));
  }

  /** Empty while the file is being replaced, and a try without a login locks no account. */
  private static Optional<HttpProxy.Login> login(Path file) {
    try {
      String[] parts = Files.readString(file).strip().split(":", 2);
      return parts.length == 2
          ? Optional.of(new HttpProxy.Login(parts[0], parts[1]))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
