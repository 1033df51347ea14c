package io.sluice.teststore.protocol;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** An element that holds text or other elements, which is all that S3's documents use. */
public final class Xml {
    private static final int MAX_DEPTH = 8;

    private final String name;
    private final String text;
    private final List<Xml> children = new ArrayList<>();

    public Xml(String name) {
        this(name, "");
    }

    private Xml(String name, String text) {
        this.name = name;
        this.text = text;
    }

    public static Xml parse(byte[] document) {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            factory.setAttribute("jdk.xml.maxElementDepth", MAX_DEPTH);
            var builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            return of(builder.parse(new ByteArrayInputStream(document)).getDocumentElement());
        } catch (IOException | SAXException | ParserConfigurationException e) {
            throw malformed(String.valueOf(e.getMessage()));
        }
    }

    public static S3Error malformed(String why) {
        return new S3Error(400, "MalformedXML", why);
    }

    /** A null value adds nothing. */
    public Xml add(String child, @Nullable Object value) {
        return value == null ? this : add(new Xml(child, value.toString()));
    }

    public Xml add(Xml child) {
        children.add(child);
        return this;
    }

    public List<Xml> all(String child) {
        return children.stream().filter(element -> element.name.equals(child)).toList();
    }

    public Optional<String> find(String child) {
        return all(child).stream().findFirst().map(element -> element.text);
    }

    public String require(String child) {
        return find(child).orElseThrow(() -> malformed(name + " has no " + child));
    }

    byte[] toBytes() {
        StringWriter document = new StringWriter();
        try {
            XMLStreamWriter writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(document);
            writer.writeStartDocument("UTF-8", "1.0");
            writeTo(writer);
            writer.close();
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
        return document.toString().getBytes(StandardCharsets.UTF_8);
    }

    private void writeTo(XMLStreamWriter writer) throws XMLStreamException {
        writer.writeStartElement(name);
        writer.writeCharacters(text);
        for (Xml child : children) child.writeTo(writer);
        writer.writeEndElement();
    }

    private static Xml of(Element element) {
        Xml xml = new Xml(element.getTagName(), element.getTextContent());
        NodeList nodes = element.getChildNodes();
        for (int i = 0; i < nodes.getLength(); i++) {
            if (nodes.item(i) instanceof Element child) xml.add(of(child));
        }
        return xml;
    }
}
