package io.sluice.bench.shop;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Reads real products from a CSV file in UTF-8 whose first row names its columns. A {@code .tsv} file has tabs between them. */
final class ProductFile {
    /** Up to about this length, an engine keeps a text's length exactly. */
    static final int MAX_WORDS = 30;

    private static final int MAX_KEYWORD_LENGTH = 200;

    enum Heading {
        TITLE,
        CATEGORY,
        BRAND,
        DESCRIPTION
    }

    /** What the file does not give is empty. */
    record Product(List<String> title, String category, String brand, List<String> description) {}

    private ProductFile() {}

    /** A column is named as its heading is, unless {@code names} says otherwise. A product with no title is left out. */
    static List<Product> read(Path file, Map<Heading, String> names) throws IOException {
        require(Files.isRegularFile(file), "--products " + file + " is not a file");
        boolean tabs = file.toString().toLowerCase(Locale.ROOT).endsWith(".tsv");
        List<Product> products = new ArrayList<>();
        try (Analyzer analyzer = new StandardAnalyzer();
                MappingIterator<List<String>> rows = new CsvMapper()
                        .readerForListOf(String.class)
                        .with(CsvParser.Feature.WRAP_AS_ARRAY)
                        .with(CsvSchema.emptySchema().withColumnSeparator(tabs ? '\t' : ','))
                        .readValues(file.toFile())) {
            require(rows.hasNextValue(), file + " is empty");
            Map<Heading, Integer> columns = columns(file, rows.nextValue(), names);
            while (rows.hasNextValue()) {
                List<String> row = rows.nextValue();
                List<String> title = words(cell(row, columns, Heading.TITLE), analyzer);
                if (title.isEmpty()) continue;
                products.add(new Product(
                        title,
                        keyword(cell(row, columns, Heading.CATEGORY)),
                        keyword(cell(row, columns, Heading.BRAND)),
                        words(cell(row, columns, Heading.DESCRIPTION), analyzer)));
            }
        } catch (JsonProcessingException | CharConversionException e) {
            throw new IOException(file + " is not CSV in UTF-8: " + e.getMessage(), e);
        }
        require(!products.isEmpty(), file + " has no product with a title");
        return products;
    }

    private static Map<Heading, Integer> columns(Path file, List<String> header, Map<Heading, String> names) {
        List<String> known = header.stream()
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .toList();
        Map<Heading, Integer> columns = new EnumMap<>(Heading.class);
        for (Heading heading : Heading.values()) {
            String name = names.getOrDefault(heading, heading.name()).toLowerCase(Locale.ROOT);
            if (known.contains(name)) columns.put(heading, known.indexOf(name));
            else
                require(
                        heading != Heading.TITLE && !names.containsKey(heading),
                        "%s has no column '%s', only %s; name one with --column %s=NAME"
                                .formatted(file, name, header, heading.name().toLowerCase(Locale.ROOT)));
        }
        return columns;
    }

    private static String cell(List<String> row, Map<Heading, Integer> columns, Heading heading) {
        int column = columns.getOrDefault(heading, row.size());
        return column < row.size() ? row.get(column) : "";
    }

    private static String keyword(String cell) {
        return cell.strip()
                .codePoints()
                .limit(MAX_KEYWORD_LENGTH)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    /** The model counts edits in chars, so words with emoji and other pairs of them are left out. */
    private static List<String> words(String text, Analyzer analyzer) throws IOException {
        List<String> words = new ArrayList<>();
        try (TokenStream tokens = analyzer.tokenStream("", text)) {
            CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                boolean plain = term.chars().noneMatch(c -> Character.isSurrogate((char) c));
                if (plain && words.size() < MAX_WORDS && !Lexicon.looksLikeCode(term.toString()))
                    words.add(term.toString());
            }
            tokens.end();
        }
        return words;
    }
}
