package io.sluice.cli;

import java.util.Arrays;
import picocli.CommandLine.Help;
import picocli.CommandLine.Help.Ansi.Text;
import picocli.CommandLine.Model.CommandSpec;

/** A command's {@code --help}. It shows every option's default, except an empty one. */
final class UsageHelp extends Help {
    UsageHelp(CommandSpec command, ColorScheme colours) {
        super(command, colours);
    }

    @Override
    public IOptionRenderer createDefaultOptionRenderer() {
        IOptionRenderer usual = super.createDefaultOptionRenderer();
        return (option, labels, colours) -> Arrays.stream(usual.render(option, labels, colours))
                .filter(row -> !row[row.length - 1].plainString().matches(" *Default: (\\[]|\\{})? *"))
                .toArray(Text[][]::new);
    }
}
