package dev.troth.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Resolves the inline links of Markdown files against the file system, and their anchors against ATX headings. */
final class MarkdownLinks {
    private static final Pattern CODE_BLOCK = Pattern.compile("^```.*?^```", Pattern.DOTALL | Pattern.MULTILINE);
    private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)$", Pattern.MULTILINE);

    private MarkdownLinks() {}

    /** Returns {@code "PAGE: LINK"} for each relative link under {@code root} whose file or anchor does not exist. */
    static List<String> findBrokenLinks(Path root) throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                for (String link : findMatches(LINK, page)) {
                    URI uri = URI.create(link);
                    if (!uri.isAbsolute() && !hasTarget(page, uri)) {
                        brokenLinks.add(root.relativize(page) + ": " + link);
                    }
                }
            }
        }
        return brokenLinks;
    }

    private static boolean hasTarget(Path page, URI link) throws IOException {
        Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
        return Files.exists(target)
                && (link.getFragment() == null
                        || findMatches(HEADING, target).stream()
                                .map(MarkdownLinks::toAnchor)
                                .anyMatch(link.getFragment()::equals));
    }

    private static String toAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w\\- ]", "").replace(' ', '-');
    }

    /** Returns the first group of each match outside the code blocks of {@code page}. */
    private static List<String> findMatches(Pattern pattern, Path page) throws IOException {
        return pattern.matcher(CODE_BLOCK.matcher(Files.readString(page)).replaceAll(""))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
