/** Ages a small cluster, and checks promise 8: under steady traffic, nothing keeps growing. */
package dev.braid.sim.soak;
