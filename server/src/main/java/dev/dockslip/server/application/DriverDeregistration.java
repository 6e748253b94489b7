package dev.dockslip.server.application;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.Callable;

/**
 * Removes the JDBC drivers of its own class loader from {@link DriverManager}, which retains them
 * and shows them to no other loader. {@link ApplicationClassLoader} therefore defines a copy.
 */
public final class DriverDeregistration implements Callable<Integer> {
  /** Returns the number of drivers. */
  @Override
  public Integer call() throws SQLException {
    int driverCount = 0;
    for (Driver driver : DriverManager.drivers().toList()) {
      if (getClass().getClassLoader().equals(driver.getClass().getClassLoader())) {
        DriverManager.deregisterDriver(driver);
        driverCount++;
      }
    }
    return driverCount;
  }
}
