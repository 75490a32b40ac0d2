package dev.troth.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the relative links of the Markdown files under a directory. */
final class MarkdownLinks {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
    private static final Pattern RELATIVE_LINK =
            Pattern.compile("]\\((?<link>(?<path>[^)#:]*)(#(?<anchor>[^)]*))?)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    private MarkdownLinks() {}

    /** Returns "PAGE: LINK" for each link to a file or a heading that does not exist under {@code root}. */
    static List<String> findBrokenLinks(Path root) throws IOException {
        List<Path> pages;
        try (Stream<Path> paths = Files.walk(root)) {
            pages = paths.filter(path -> path.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            Matcher link = RELATIVE_LINK.matcher(readProse(page));
            while (link.find()) {
                Path target = link.group("path").isEmpty()
                        ? page
                        : page.resolveSibling(link.group("path")).normalize();
                String anchor = link.group("anchor");
                if (!target.startsWith(root)
                        || Files.notExists(target)
                        || (anchor != null && !hasAnchor(target, anchor))) {
                    brokenLinks.add(root.relativize(page) + ": " + link.group("link"));
                }
            }
        }
        return brokenLinks;
    }

    /** A heading's anchor is its text in lower case, without punctuation, and with hyphens for spaces. */
    private static boolean hasAnchor(Path page, String anchor) throws IOException {
        return HEADING.matcher(readProse(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }

    private static String readProse(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }
}
