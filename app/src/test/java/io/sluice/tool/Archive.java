package io.sluice.tool;

import io.sluice.launch.Script;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The release, unpacked into "my sluice" in a folder, with a link "sluice" to its script. It needs the packaged jars. */
record Archive(Path folder) {
    static Archive unpackInto(Path folder) throws IOException {
        Archive archive = new Archive(folder);
        String file = archive.run(Path.of("bin/release").toAbsolutePath() + " --no-build")
                .succeeded()
                .output()
                .strip();
        archive.run("tar -xzf '" + file + "' && mv sluice-* 'my sluice' && ln -s 'my sluice/bin/sluice' sluice")
                .succeeded();
        return archive;
    }

    Path file(String name) {
        return folder.resolve("my sluice").resolve(name);
    }

    /** Each block of shell commands on one of its pages. */
    List<String> commandsOf(String page) throws IOException {
        return Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(file(page)))
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    Script run(String command) throws IOException {
        return run(command, "");
    }

    Script run(String command, String password) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", command)
                .directory(folder.toFile())
                .redirectErrorStream(true);
        builder.environment().put("SLUICE_PASSWORD", password);
        builder.environment().remove("SLUICE_CLASSPATH");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Script(process.onExit().join().exitValue(), output);
    }
}
