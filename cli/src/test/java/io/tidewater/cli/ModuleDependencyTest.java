package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

/** Dependencies point down the layers, never up or sideways. */
class ModuleDependencyTest {
    private static final List<Set<String>> LAYERS = List.of(
            Set.of("base"),
            Set.of("objects", "pgsql", "consensus"),
            Set.of("log", "pgwire", "testkit"),
            Set.of("table"),
            Set.of("dialect", "scan"),
            Set.of("executor", "companion"),
            Set.of("capture", "apply", "follow", "engine", "iceberg"),
            Set.of("maintained"),
            Set.of("query"),
            Set.of("source", "postgres", "store"),
            Set.of("bench", "chaos", "simulation"),
            Set.of("history"),
            Set.of("cli"),
            Set.of("cluster"));

    @Test
    void everyModuleHasALayer() throws Exception {
        assertThat(folders().keySet())
                .containsExactlyInAnyOrderElementsOf(
                        LAYERS.stream().flatMap(Set::stream).toList());
    }

    @Test
    void modulesDependOnlyOnLowerLayers() throws Exception {
        Set<String> below = new HashSet<>();
        for (Set<String> layer : LAYERS) {
            for (String module : layer) {
                assertThat(dependencies(module)).as(module).isSubsetOf(below);
            }
            below.addAll(layer);
        }
    }

    @Test
    void whatUsersRunDependsOnNoStandInOrTestTool() throws Exception {
        Map<String, String> folders = folders();
        for (var module : folders.entrySet()) {
            if (module.getValue().startsWith("mirror/")) {
                assertThat(dependencies(module.getKey()))
                        .as(module.getKey())
                        .allMatch(other -> folders.get(other).startsWith("mirror/"));
            }
        }
    }

    @Test
    void checkersShareNoCodeWithTheMirror() throws Exception {
        assertThat(dependencies("bench")).isSubsetOf("base", "objects");
        assertThat(dependencies("chaos")).isSubsetOf("base", "objects");
    }

    @Test
    void onlyTheSimulationShipsWithTheTestKit() throws Exception {
        for (String module : Sets.difference(folders().keySet(), Set.of("simulation"))) {
            assertThat(dependencies(module)).as(module).doesNotContain("testkit");
        }
    }

    /** Each module's folder, by its name. */
    private static Map<String, String> folders() throws Exception {
        return Maps.uniqueIndex(
                texts("", "/project/modules/module"),
                folder -> Path.of(folder).getFileName().toString());
    }

    private static List<String> dependencies(String module) throws Exception {
        return texts(
                        folders().get(module),
                        "/project/dependencies/dependency[groupId='io.tidewater' and not(scope='test')]/artifactId")
                .stream()
                .map(artifact -> artifact.substring("tidewater-".length()))
                .toList();
    }

    private static List<String> texts(String module, String path) throws Exception {
        var pom = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(Path.of(System.getProperty("tidewater.root"))
                        .resolve(module, "pom.xml")
                        .toFile());
        var nodes = (NodeList) XPathFactory.newDefaultInstance().newXPath().evaluate(path, pom, XPathConstants.NODESET);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent())
                .toList();
    }
}
