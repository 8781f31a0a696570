package app.dunhollow.db.rig.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LinkOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--link lunar, expected one of [broadband",
    "'--link worst,lunar', expected one of [broadband",
    "'--link worst,mobile', this command takes one",
    "--loss-percent 1, --link",
    "--link worst --loss-percent 51, --loss-percent is 51",
    "--link worst --burst-packets 0.5, --burst-packets is 0.5",
    "--link worst --reorder-percent NaN, --reorder-percent is NaN",
    "--link worst --queue-ms -1, --queue-ms is -1",
    "--bandwidth-mbit -1, --bandwidth-mbit is -1",
  })
  void refusesAnInvalidLinkAndNamesTheOption(String arguments, String expectedMessage) {
    LinkOptions options = new LinkOptions(0, 0);
    CommandLine parser =
        new CommandLine(CommandLine.Model.CommandSpec.create()).addMixin("link", options);
    assertThatThrownBy(
            () -> {
              parser.parseArgs(arguments.split(" ", -1));
              options.getProfile();
            })
        .hasMessageContaining(expectedMessage);
  }
}
