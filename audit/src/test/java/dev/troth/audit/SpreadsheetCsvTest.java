package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import org.apache.commons.csv.CSVFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetCsvTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 8, 0x0D, 0x1B, 0x7F, 0x9B, 0x202E})
    void escapesAControlCharacter(int codePoint) throws IOException {
        assertThat(printCell("back" + Character.toString(codePoint) + "[2K"))
                .isEqualTo("id,back\\u%04X[2K\r\n", codePoint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"=1", "x;=HYPERLINK(A1)", "x;\"=1", "x\t+1", "x\n@SUM(1)", "x\r\n-1", "a,b;;=1"})
    void startsNoCellWithAFormulaWhateverTheSeparator(String text) throws IOException {
        assertThat(printCell(text)).doesNotContainPattern("[,;\t\n]\"*[=+@-]");
    }

    @Test
    void keepsOrdinaryText() throws IOException {
        String text = "Liège: \"line 7\" is back; x=1, a-b\r\nsecond\tline\n東京";

        assertThat(CSVFormat.RFC4180
                        .parse(new StringReader(printCell(text)))
                        .getRecords()
                        .getFirst())
                .containsExactly("id", text);
    }

    private static String printCell(String text) throws IOException {
        var output = new StringBuilder();
        SpreadsheetCsv.printRow(CSVFormat.RFC4180.print(output), "id", text);
        return output.toString();
    }
}
