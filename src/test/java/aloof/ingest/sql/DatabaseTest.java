package aloof.ingest.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connects to nothing. */
class DatabaseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jdbc:postgresql://warehouse.example/cards | VERIFY
          jdbc:mysql://warehouse.example:3306/cards | VERIFY
          jdbc:mariadb://localhost.example/cards | VERIFY
          jdbc:postgresql://localhost:5432,warehouse.example:5432/cards | VERIFY
          jdbc:postgresql://localhost/cards?PGHOST=warehouse.example | VERIFY
          jdbc:postgresql://warehouse.example/cards?sslrootcert=ca.pem | VERIFY
          jdbc:postgresql://warehouse.example/cards?sslmode=require | ENCRYPT
          jdbc:postgresql://warehouse.example/cards?ssl=true&sslmode=verify-ca | AUTHORITY
          jdbc:postgresql://warehouse.example/cards?sslmode=prefer | ENCRYPT
          jdbc:postgresql://warehouse.example/cards?sslmode=disable | OFF
          jdbc:postgresql://warehouse.example/cards?sslmode=disabel | VERIFY
          jdbc:mysql://warehouse.example/cards?useSSL=false | OFF
          jdbc:mysql://warehouse.example/cards?useSSL=true&verifyServerCertificate=false | ENCRYPT
          jdbc:mysql://localhost/cards?ssl | VERIFY
          jdbc:sqlserver://warehouse.example;databaseName=cards | VERIFY
          jdbc:sqlserver://localhost:1433;encrypt=true | VERIFY
          jdbc:sqlserver://localhost:1433;databaseName=cards |
          jdbc:oracle:thin:@localhost:1521/cards |
          jdbc:postgresql://localhost/cards |
          jdbc:postgresql:cards |
          jdbc:mariadb://127.0.0.1:3306/cards?tcpKeepAlive=true |
          jdbc:mysql://[::1]/cards |
          """)
  void anotherMachineMustProveItselfUnlessTheAddressSaysOtherwise(String url, Database.Tls tls) {
    assertEquals(
        tls,
        new Database(url, null, null, null, null, null, Database.DEFAULT_TIMEOUT).effectiveTls());
  }
}
