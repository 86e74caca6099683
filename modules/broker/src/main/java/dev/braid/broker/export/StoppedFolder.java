package dev.braid.broker.export;

import dev.braid.protocol.port.Files;
import java.util.SortedMap;

/**
 * The data folder of a node that is not running.
 *
 * @param name as the operator knows it
 * @param folders those within it, by name
 */
public record StoppedFolder(String name, SortedMap<String, Files> folders) {}
