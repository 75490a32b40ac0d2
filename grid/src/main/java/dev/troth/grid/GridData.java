package dev.troth.grid;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The bundled grid data set. The README beside its CSV files gives its source and licence. */
public final class GridData {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setHeader().setSkipHeaderRecord(true).get();

    private final List<GridResource> resources;
    private final Map<String, List<GridResource>> neighborsByName;

    private GridData(List<GridResource> resources, Map<String, List<GridResource>> neighborsByName) {
        this.resources = resources;
        this.neighborsByName = neighborsByName;
    }

    /**
     * Loads all 4,000 resources and distributes the data set's 60 owners over {@code organizationIds} in rotation, so
     * the first organization is the largest. Organizations after the 60th own nothing.
     */
    public static GridData load(List<String> organizationIds) {
        if (organizationIds.isEmpty()) {
            throw new IllegalArgumentException("organizationIds must not be empty");
        }
        Map<String, GridResource> resourcesByName = new LinkedHashMap<>();
        for (CSVRecord row : readRows("resources.csv")) {
            int ownerIndex = Integer.parseInt(row.get("organization").substring("org-".length())) - 1;
            GridResource resource = new GridResource(
                    organizationIds.get(ownerIndex % organizationIds.size()),
                    row.get("resource_id"),
                    row.get("kind"),
                    Long.parseLong(row.get("capacity_kw")),
                    row.get("zone"));
            resourcesByName.put(resource.name(), resource);
        }
        Map<String, List<GridResource>> neighborsByName = new HashMap<>();
        for (CSVRecord row : readRows("neighbors.csv")) {
            neighborsByName
                    .computeIfAbsent(row.get("resource_id"), _ -> new ArrayList<>())
                    .add(requireNonNull(resourcesByName.get(row.get("neighbor_resource_id"))));
        }
        neighborsByName.replaceAll((_, neighbors) -> List.copyOf(neighbors));
        return new GridData(List.copyOf(resourcesByName.values()), neighborsByName);
    }

    /** Returns the resources in file order. */
    public List<GridResource> getResources() {
        return resources;
    }

    /** Returns the resources that share a bus or a line with {@code resource}. The relation is symmetric. */
    public List<GridResource> getNeighbors(GridResource resource) {
        return neighborsByName.getOrDefault(resource.name(), List.of());
    }

    private static List<CSVRecord> readRows(String fileName) {
        try (InputStream input = requireNonNull(GridData.class.getResourceAsStream(fileName), fileName);
                CSVParser parser = CSVParser.parse(input, UTF_8, FORMAT)) {
            return parser.getRecords();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the bundled file " + fileName, exception);
        }
    }
}
