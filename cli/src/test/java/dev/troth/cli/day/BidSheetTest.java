package dev.troth.cli.day;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Round;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class BidSheetTest {
    private static final Round ROUND = Round.newBuilder()
            .setId("org-01:day")
            .setTerms(TargetSheetTest.createTerms(TargetSheetTest.LONG_DAY))
            .build();

    @Test
    void readsWindowsGroupsAndPricesInMajorUnits() {
        BidSheet sheet = parse("""
                Resource;From;To;Volume (MW);Min MW;Price (\u20AC/MWh);Group;Max count;Max energy (MWh);Standby;Note
                battery;17:00;18:00;10;0;85,50 \u20AC;day;2;20;WAHR;first
                battery;23:00;00:00;10;;-3,2;day;;;;
                plant;2027-10-31T02:15+01:00;;0,5;;(1.200,00);;;;no;
                plant;12:00;24:00;0;;1;;;;;
                org-03:plant;12:00;13:00;1;;1;;;;;
                """);
        assertThat(sheet.getBids().stream()
                        .map(bid -> Json.print(bid.request().getTerms()).replace('"', '\'')))
                .containsExactly(
                        "{'resource':'org-02:battery','kw':10000,'min_kw':1,'price_per_mwh':8550,'standby':true,"
                                + "'window':{'start':'2027-10-31T16:00:00Z','end':'2027-10-31T17:00:00Z'},"
                                + "'group':{'name':'day','max_count':2,'max_kwh':20000}}",
                        "{'resource':'org-02:battery','kw':10000,'price_per_mwh':-320,"
                                + "'window':{'start':'2027-10-31T22:00:00Z','end':'2027-10-31T23:00:00Z'},"
                                + "'group':{'name':'day','max_count':2,'max_kwh':20000}}",
                        "{'resource':'org-02:plant','kw':500,'price_per_mwh':-120000,"
                                + "'window':{'start':'2027-10-31T01:15:00Z','end':'2027-10-31T01:30:00Z'}}");
        assertThat(sheet.listNotes())
                .containsExactly(
                        "ignored columns: Note",
                        "skipped 1 rows of org-03",
                        "skipped 1 rows with a power of 0",
                        "prices are read as EUR, and sent in minor units (1 EUR is 100)");
    }

    @Test
    void keepsARowsNameWhenItsPriceIsEditedOrOtherRowsChange() {
        List<String> names = listNames("a,10:00,5,70\na,10:00,5,90\nb,10:00,5,70\n");
        assertThat(names).doesNotHaveDuplicates().allMatch(Identifiers::isValidName);
        assertThat(listNames("b,10:00,6,75\na,11:00,5,70\na,10:00,5,70\na,10:00,5,90\n"))
                .containsAll(names)
                .hasSize(4);
    }

    @Test
    void namesTheCauseOfEachInvalidRow() {
        assertThatThrownBy(() -> parse("""
                        resource,start,end,kw,price_per_mwh,group,max_count,name
                        a,02:15,03:00,5,70,,,
                        a,01:00,02:30,5,70,,,
                        a,10:00,09:00,5,70,,,
                        a,2027-11-01 10:00,,5,70,,,
                        a,10:00,,5,85.50,,,
                        a,10:00,,5,,,,
                        a,10:00,,5,70,,1,
                        a,10:00,,5,70,g,1,p
                        a,11:00,,5,70,g,2,
                        a,12:00,,5,70,,,p
                        ORG-02:a,12:00,,5,70,,,
                        """))
                .hasMessageContainingAll(
                        "row 2: start \"02:15\" is repeated by a clock change in Europe/Paris; write 2027-10-31T02:15+02:00 or 2027-10-31T02:15+01:00",
                        "row 3: end \"02:30\" is repeated by a clock change",
                        "row 4: end \"09:00\" is not after the start",
                        "row 5: start \"2027-11-01 10:00\" is not in the round's window",
                        "row 6: price \"85.50\" is not a whole number of minor currency units",
                        "row 7: price \"\"",
                        "row 8: max_count and max_kwh limit a group",
                        "row 10: group 'g' of org-02:a has another max_count or max_kwh in row 9",
                        "row 11: name 'p' is also in row 9",
                        "row 12: organization 'ORG-02' must be spelled org-02");
    }

    @Test
    void refusesAnUnknownColumnThatMayRestrictABid() {
        for (String title : List.of("Price", "Price (ct/kWh)", "Minimum run", "Duration", "Price (?/MWh)")) {
            assertThatThrownBy(() -> parse("resource,kw," + title + "\na,5,1\n"))
                    .hasMessageContaining("may restrict the bids");
        }
    }

    private static List<String> listNames(String rows) {
        return parse("resource,start,kw,price_per_mwh\n" + rows).getBids().stream()
                .map(bid -> bid.request().getName())
                .toList();
    }

    private static BidSheet parse(String text) {
        return BidSheet.parse("bids.csv", text, ROUND, "org-02", new SheetFormat(TargetSheetTest.PARIS, null));
    }
}
