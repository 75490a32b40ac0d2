package dev.troth.cli.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourceTerms;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResourceSheetTest {
    private static final List<ResourceRow> EXPECTED = List.of(
            new ResourceRow("battery-7", 40_000, null, "north", null),
            new ResourceRow("007", 1_250_500, null, "", null));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,capacity_kw,zone\nbattery-7,40000,north\n007,1250500,\n",
                "\uFEFF\"Name\",\"Capacity (kW)\",\"Zone\"\r\n\"battery-7\",\"40,000.00\",north\r\n007,\"1,250,500\"",
                "sep=;\rResource ID;Zone;Capacity MW;\rbattery-7;north;40;\r;;;\r007;;1.250,5;\r",
                "Our \"fleet, 2027\n\nname\tcapacity_kw\tzone\tnote\n battery-7\u00a0\t40 000\tnorth\t\"a\nb\"\n007\t1250500\t\t\n",
                "name,capacity_kw,zone\nbattery-7,40000,north\nname,capacity_kw,zone\norg-02:007,1250500,\nbattery-7,40000,north"
            })
    void readsTheSameResourcesFromEverySpelling(String text) {
        assertThat(parse(text, null).rows()).isEqualTo(EXPECTED);
    }

    @Test
    void readsFurtherZonesBesideTheZone() {
        ResourceRow row = parse("name,capacity_kw,zone,zones\na,1,north,line-7; line-9\n", null)
                .rows()
                .getFirst();
        assertThat(row.zone()).isEqualTo("north");
        assertThat(row.applyTo(ResourceTerms.getDefaultInstance(), null).getZonesList())
                .containsExactly("line-7", "line-9");
    }

    @Test
    void readsAnAmbiguousNumberOnlyWithADecimalMark() {
        String text = "name;capacity_mw\nbattery-7;1,234\n";

        assertThatThrownBy(() -> parse(text, null)).hasMessageContainingAll("row 2", "1234 or 1.234", "--decimal-mark");
        assertThat(parse(text, ',').rows().getFirst().capacityKw()).isEqualTo(1234);
        assertThat(parse(text, '.').rows().getFirst().capacityKw()).isEqualTo(1_234_000);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "b,40,000|has 3 cells",
                "b,|capacity",
                "b,-5|non-negative",
                "b,1.2E+07|plain notation",
                "b,0.5|whole number of kW",
                "b,40 MW|non-negative",
                "a,2|appears earlier",
                "=SUM(A1),2|does not match",
                "b,40,|has 3 cells",
                "name,capacity_mw|is a header with other columns",
                "capacity_kw,name|is a header with other columns",
                "Subtotal,1|is a sum",
                "Sum,1|is a sum",
                "Summe,1|is a sum",
                "Summa,1|is a sum",
                "Totalt,1|is a sum",
                "Somme,1|is a sum",
                "Total,1|is a sum"
            })
    void refusesTheWholeFileForOneInvalidRow(String row, String cause) {
        assertThatThrownBy(() -> parse("title\nname,capacity_kw\na,1\n" + row, null))
                .hasMessageContainingAll("row 4", cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORG-02,shed", "org-02.,shed", "org02,shed", "org-02,Shed"})
    void refusesANearMissInsteadOfMisreadingTheRow(String cells) {
        assertThatThrownBy(() -> parse("name,capacity_kw,organization,product\na,1," + cells, null))
                .hasMessageContaining("must be spelled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL,,", ",null,", ",,None", "-,,", ",NaN,", ",,a;--", "n.a.,,"})
    void refusesAPlaceholderForAnEmptyCell(String cells) {
        assertThatThrownBy(() -> parse("name,capacity_kw,zone,product,agents\na,1," + cells, null))
                .hasMessageContaining("may stand for no value");
    }

    @ParameterizedTest
    @ValueSource(strings = {"windows-1252", "UTF-16", "UTF-16LE"})
    void namesTheEncodingWhenItMakesARowInvalid(String charset, @TempDir Path directory) throws IOException {
        Path file = directory.resolve("fleet.csv");
        Files.writeString(file, "name;capacity_kw\r\nhydro-4;1\u00a0250\r\n", Charset.forName(charset));

        assertThatThrownBy(() -> ResourceSheet.read(file, "org-02", null)).hasMessageContaining("as CSV in UTF-8");
    }

    @Test
    void readsQuotedSeparatorsAndLineBreaksInTitlesAndCells() {
        String text = "\"Fleet\nname;capacity_kw\"\nname,\"Capacity,\n(kW)\",agents\na,1,\"x, y\r\nz\"\n";

        assertThat(parse(text, null).rows())
                .containsExactly(new ResourceRow("a", 1, null, null, List.of("x", "y", "z")));
        assertThatThrownBy(() -> parse(text + "\nb,2,Fleet B", null))
                .hasMessageContainingAll("row 5", "Fleet B", "has a space");
    }

    @Test
    void clearsATermForAnEmptyCellOnlyWhenToldTo() {
        ResourceTerms existing = ResourceTerms.newBuilder().addAgents("old").build();
        ResourceRow row =
                parse("name,capacity_kw,agents,zone\na,2", null).rows().getFirst();

        assertThatThrownBy(() -> row.applyTo(existing, null)).hasMessageContaining("--empty-cells");
        assertThat(row.applyTo(existing, ResourceRow.EmptyCells.KEEP).getAgentsList())
                .containsExactly("old");
        assertThat(row.applyTo(existing, ResourceRow.EmptyCells.CLEAR).getAgentsList())
                .isEmpty();
        assertThat(row.applyTo(ResourceTerms.getDefaultInstance(), null).getCapacityKw())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,capacity_kw,notes/a,40,000,|row 2: has 4 cells",
                "organization,name,capacity_mw/org-02,a,5/organization,name,kW/org-02,b,500|row 3: is a header",
                "organization,name,capacity_mw/org-02,a,5/Owner,Site,Power (kW)/org-02,b,500|row 3: is a header",
                "name,Capacity (万kW)/a,4|has no header row",
                "battery,1\u2019500/name,capacity_kw/plant,9|row 1: has a name and a capacity",
                "battery,40/name,capacity_kw/plant,9|row 1: has a name and a capacity",
                "name,capacity_kw,organization/org-02:a,1,org-01|contradicts organization"
            })
    void refusesAFileThatHasAnotherReading(String rows, String cause) {
        assertThatThrownBy(() -> parse(rows.replace('/', '\n'), null)).hasMessageContaining(cause);
    }

    @Test
    void skipsRowsOfOtherOrganizationsWithoutValidatingTheirCapacity() {
        String text = "organization,name,capacity_kw\norg-01,a,n/a\norg-01,b,40 MW\norg-01,c,\norg-02,d,1";

        assertThat(parse(text, null).rows()).extracting(ResourceRow::name).containsExactly("d");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,capacity_kw,zone\na,40,\"101\"",
                "name,capacity_kw,zone\na, 40, 101",
                "name,capacity_kw,zone\na,40,7",
                "name,capacity_kw,zone\nbattery-7,40",
                "name;capacity_kw;zone\na;40;101",
                "name,bus,capacity_kw\na,101,40",
                "name,zone,capacity_kw,bus\na,1,40,7",
                "capacity_kw,name\n40,101",
                "name,capacity_kw,zone,organization\na,40,101,org-02"
            })
    void readsAdjacentNumbersThatHaveOneReading(String text) {
        assertThat(parse(text, null).rows()).extracting(ResourceRow::capacityKw).containsExactly(40L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GBK", "Shift_JIS", "US-ASCII"})
    void refusesACapacityTitleWithAReplacedCharacter(String charset, @TempDir Path directory) throws IOException {
        Path file = Files.write(
                directory.resolve("fleet.csv"), "name,Capacity (千kW)\na,40".getBytes(Charset.forName(charset)));

        assertThatThrownBy(() -> ResourceSheet.read(file, "org-02", null)).hasMessageContaining("as CSV in UTF-8");
    }

    @Test
    void ignoresColumnsOfPricesSharesAndCounts() {
        String text = "Name,Capacity (kW),Capacity (€/kW),Capacity (% kW),# Agents\na,4000,85.5,9.5,2";

        assertThat(parse(text, null).rows()).containsExactly(new ResourceRow("a", 4000, null, null, null));
        assertThatThrownBy(() -> parse("Name,Power (kW),Capacity ($/kW)\na,40000,85", null))
                .hasMessageContaining("has no header row");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#Name,Capacity / kW,Zone?\na,250,north",
                "name,capacity_kw,storage\na,250,500 kWh",
                "name,capacity_kw,transformer\na,250,630 kVA\nb,4000,5 MVA",
                "name,capacity_kw,address\na,250,100 Main St\nb,300,12 Dock Rd",
                "name,capacity_kw,availability\na,250,100%",
                "name,capacity_kw,notes\na,250,2 units",
                "name,capacity_mw,since\na,0.25,1/5/2027\nb,3,1/5/2027\nc,3,01-Mar-27",
                "name,capacity_kw,energy_kwh,zone\na,250,80,1",
                "name,capacity_kw,energy_kwh,zone\na,250,80,101\nb,300,9000,102",
                "name,capacity_kw,energy_kwh,hours,zone\na,250,1000,4,north\nb,300,1200,4,",
                "name,capacity_kw,zone,energy_kwh,notes\na,250,north,80,000",
                "resource_id,capacity_kw,zone,organization\norg-02:a,250,101,org-02",
                "name,capacity_kw,address\na,250,\"High St\nLondon,12345\"",
                "notes,name,capacity_kw\n\"x\ny\",a,250",
                "name,capacity_kw\nSomme,250\nOise,300",
                "name,capacity_kw\na,250\norg-02:Somme,250"
            })
    void readsValidFilesThatResembleAmbiguousOnes(String text) {
        assertThat(parse(text, null).rows().getFirst().capacityKw()).isEqualTo(250);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,capacity_kw,address\na,250,100 Main St",
                "name,capacity_kw,address,zone\na,250,100 Main St,north\nb,4000,PO Box 7,south",
                "name,capacity_mw,address\na,40,12 West St\nb,25,7 Elm Rd",
                "name,capacity_mw,address\na,40,12 rue Haute\nb,2.5,7 quai Ouest",
                "name,capacity_kw,voltage\na,500,110 kV\nb,750,400V",
                "name,capacity_mw,voltage\na,40,33 kV",
                "name,capacity_mw,duration\na,40,4 hours\nb,25,2h",
                "name,capacity_mw,since\na,40,4-Mar\nb,2.5,12-Nov",
                "name,capacity_mw,since\na,40,4 March 2021\nb,2.5,12 November 2020",
                "name,capacity_kw,year,zone\na,4000,2019,1\nb,2500,2021,north",
                "name,capacity_kw,Year built,units,zone\na,4000,2019,2,north\nb,2500,2021,n/a,south"
            })
    void readsACompleteRowAlikeWithEitherSeparator(String text) {
        assertThat(parse(text, null).rows())
                .isEqualTo(parse(text.replace(',', ';'), null).rows());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,capacity_mw,energy_mwh/a,100,400|100000",
                "name,capacity_kw,zone/a,40,101|40",
                "name,capacity_mw,notes/a,1,5 units|1000",
                "name,energy_kwh,capacity_kw,notes/a,80,500,7|500",
                "name,capacity_kw,notes/a,200,\"see/b,300,below\"|200",
                "name,capacity_kw/org-02:Total,7|7",
                "name,capacity_mw/a,1.2000000000000002|1200",
                "name,capacity_mw/a,99.9999999999986|100000",
                "name,capacity_mw/a,1200.0999755859375|1200100",
                "name;capacity_kw/a;299,99999999999994|300"
            })
    void readsACompleteRowAsItIsWritten(String rows, long expectedKw) {
        assertThat(parse(rows.replace('/', '\n'), null).rows())
                .extracting(ResourceRow::capacityKw)
                .containsExactly(expectedKw);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.2005", "0.3333333333333333", "40000.0000005", "0.0000000000000001"})
    void refusesAFractionOfAKwThatIsNoFloatResidue(String capacityMw) {
        assertThatThrownBy(() -> parse("name,capacity_mw\na," + capacityMw, null))
                .hasMessageContaining("whole number of kW");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,capacity_kw,zone,notes\r\na,1,250\r\n",
                "name,capacity_kw,site,notes\na,1,200.5",
                "name,capacity_kw,site,notes\na,40,000 kW",
                "name,capacity_mw,site,notes\na,1,5 MW",
                "name,price,capacity_kw,site,notes\na,$1,200,4000"
            })
    void refusesAdjacentNumbersInARowThatOmitsItsLastCell(String text) {
        assertThatThrownBy(() -> parse(text, null)).hasMessageContainingAll("row 2", "could be one number");
    }

    @Test
    void refusesATruncatedQuotedCell() {
        assertThatThrownBy(() -> parse("name,capacity_kw\na,\"1", null)).hasMessageContaining("fleet.csv");
    }

    @Test
    void reportsWhatItLeavesOut() {
        ResourceSheet sheet = parse("name,organization,kind,capacity_kw\na,org-01,plant,1\nb,org-02,plant,2", null);

        assertThat(sheet.rows()).extracting(ResourceRow::name).containsExactly("b");
        assertThat(sheet.notes()).containsExactly("ignored columns: kind", "skipped 1 rows of org-01");
    }

    @Test
    void keepsTheTermsThatTheFileHasNoColumnFor() {
        ResourceTerms existing = ResourceTerms.newBuilder()
                .setCapacityKw(1)
                .setProduct("line")
                .setZone("north")
                .addAgents("old")
                .addEnergyBudgets(EnergyBudget.newBuilder().setEnergyKwh(80))
                .build();

        assertThat(parse("name,capacity_kw,agents\na,2,x; y", null)
                        .rows()
                        .getFirst()
                        .applyTo(existing, null))
                .isEqualTo(existing.toBuilder()
                        .setCapacityKw(2)
                        .clearAgents()
                        .addAllAgents(List.of("x", "y"))
                        .build());
    }

    private static ResourceSheet parse(String text, Character decimalMark) {
        return ResourceSheet.parse("fleet.csv", text, "org-02", decimalMark);
    }
}
